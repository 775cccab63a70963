import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Gatherers;

/**
 * Compares transports on the shuffle's request pattern: every host asks every other for slices of a cached file.
 * Arguments: OWN_INDEX HOST:BASE_PORT,... START_UNIX_TIME ROUND_SECONDS TRANSPORT,... SLICE_COUNT:SLICE_BYTES:WAVES ...
 * Start it on all hosts, with Lineal's and Netty's jars. Each round prints its wall time and the CPU time of the process and of the machine.
 */
public class TransportComparison {
    static final int FILE_BYTES = 64 << 20;
    static final int HEADER_BYTES = 64;
    private static final int CONCURRENCY = 16;

    interface Transport {
        void startServer(int port, FileChannel file) throws Exception;

        /** Copies each slice of the response into the heap, as the shuffle's fetch buffer does. One call per peer at a time. */
        void fetchSlices(InetSocketAddress peer, int sliceCount, int sliceBytes) throws Exception;
    }

    static long drawOffset(int sliceBytes) {
        return java.util.concurrent.ThreadLocalRandom.current().nextInt(FILE_BYTES - sliceBytes);
    }

    public static void main(String[] args) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        List<InetSocketAddress> peers = new ArrayList<>(Arrays.stream(args[1].split(",")).map(text -> text.split(":"))
                .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1]))).toList());
        int basePort = peers.remove(Integer.parseInt(args[0])).getPort();
        Path path = Files.createTempFile("transport", "");
        byte[] content = new byte[FILE_BYTES];
        new Random(1).nextBytes(content);
        FileChannel file = FileChannel.open(Files.write(path, content));
        Files.delete(path);
        List<String> names = List.of(args[4].split(","));
        List<Transport> transports = new ArrayList<>();
        for (String name : names) {
            transports.add(name.startsWith("netty") ? new NettyTransport(name) : new BlockingTransport(name));
            transports.getLast().startServer(basePort + transports.size(), file);
        }
        long roundEndMillis = Long.parseLong(args[2]) * 1000;
        Thread.sleep(roundEndMillis - System.currentTimeMillis());
        for (String pattern : List.of(args).subList(5, args.length)) {
            int[] sizes = Arrays.stream(pattern.split(":")).mapToInt(Integer::parseInt).toArray();
            for (int index = 0; index < names.size(); index++) {
                long startMillis = System.currentTimeMillis(), startProcessMillis = getProcessCpuMillis(), startMachineMillis = getMachineCpuMillis();
                for (int wave = 0; wave < sizes[2]; wave++) {
                    fetchWave(transports.get(index), peers, index + 1, sizes[0], sizes[1]);
                }
                long wallMillis = System.currentTimeMillis() - startMillis;
                roundEndMillis += (long) (Double.parseDouble(args[3]) * 1000);
                Thread.sleep(Math.max(0, roundEndMillis - System.currentTimeMillis()));
                System.out.printf(Locale.ROOT, "%s %s requests=%d mb=%.1f wall_ms=%d process_ms=%d machine_ms=%d%n", names.get(index), pattern,
                        sizes[2] * peers.size(), 1e-6 * sizes[0] * sizes[1] * sizes[2] * peers.size(), wallMillis,
                        getProcessCpuMillis() - startProcessMillis, getMachineCpuMillis() - startMachineMillis);
            }
        }
        System.exit(0);
    }

    private static void fetchWave(Transport transport, List<InetSocketAddress> peers, int portOffset, int sliceCount, int sliceBytes) {
        Collections.shuffle(peers);
        peers.stream().gather(Gatherers.mapConcurrent(CONCURRENCY, peer -> {
            try {
                transport.fetchSlices(new InetSocketAddress(peer.getAddress(), peer.getPort() + portOffset), sliceCount, sliceBytes);
                return peer;
            } catch (Exception e) {
                throw new IllegalStateException("The request to " + peer + " failed", e);
            }
        })).forEach(_ -> {});
    }

    private static long getProcessCpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    /** Sums the user, nice, system, irq and softirq columns. */
    private static long getMachineCpuMillis() throws Exception {
        String[] columns = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
        return 10 * List.of(1, 2, 3, 6, 7).stream().mapToLong(index -> Long.parseLong(columns[index])).sum();
    }
}
