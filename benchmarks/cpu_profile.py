"""Attribute the CPU time of worker processes to their kinds of threads, from Linux's /proc."""
import contextlib
import os
from collections import Counter
from pathlib import Path

THREAD_KINDS = {"slot-": "tasks", "C1 Compiler": "compiler", "C2 Compiler": "compiler", "GC Thread": "collector"}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_thread_kind_and_seconds(directory: Path) -> tuple[str, float]:
    name, _, fields = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    user_ticks, system_ticks = fields.split()[11:13]
    kind = next((kind for prefix, kind in THREAD_KINDS.items() if name.startswith(prefix)), "other")
    return kind, (int(user_ticks) + int(system_ticks)) / TICKS_PER_SECOND


class CpuProfile:
    """The CPU time used since construction. A process must be sampled just before it is killed."""

    def __init__(self, pids: list[int]):
        self.samples: dict[Path, tuple[str, float]] = {}
        for pid in pids:
            self.sample_process(pid)
        self.initial_seconds = self.sum_samples()

    def sample_process(self, pid: int) -> None:
        process = Path(f"/proc/{pid}")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            self.samples[process] = ("total", read_thread_kind_and_seconds(process)[1])
            for thread in (process / "task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    self.samples[thread] = read_thread_kind_and_seconds(thread)

    def sum_samples(self) -> Counter:
        seconds = Counter()
        for kind, sample_seconds in self.samples.values():
            seconds[kind] += sample_seconds
        return seconds

    def get_seconds_by_kind(self) -> dict[str, float]:
        """Threads that have exited count only in their process's total, and so as "other"."""
        seconds = self.sum_samples() - self.initial_seconds
        known = {kind: seconds[kind] for kind in THREAD_KINDS.values()}
        return known | {"other": seconds["total"] - sum(known.values())}
