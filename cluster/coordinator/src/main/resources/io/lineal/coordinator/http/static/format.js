const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export const formatCount = (count) => count.toLocaleString("en");

export const formatQuantity = (count, singular, plural = `${singular}s`) =>
  `${formatCount(count)} ${count === 1 ? singular : plural}`;

export const formatAssignments = (values) =>
  Object.entries(values).map(([name, value]) => `${name}=${value}`).join(", ");

export const formatCompact = (count) => COMPACT.format(count);

export const formatTime = (millis) => new Date(millis).toLocaleString("sv");

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

export function formatSeconds(seconds) {
  if (seconds < 1) {
    return `${Number((seconds * 1000).toPrecision(seconds < 0.1 ? 2 : 3))} ms`;
  }
  if (seconds < 120) {
    return `${seconds.toFixed(1)} s`;
  }
  const minutes = Math.floor(seconds / 60);
  return minutes < 60
    ? `${minutes} min ${Math.floor(seconds % 60)} s`
    : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatOrigin(origin) {
  const { line, column } = origin.position;
  const source = `${origin.expression} at ${line}:${column}, stage ${origin.stage_id}`;
  return [...origin.path, source].join(" ← ");
}
