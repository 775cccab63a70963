"""Faults that a Linux machine injects into itself. They need root, and each is a context manager."""

import contextlib
import os
import pathlib
import signal
import subprocess

STORE_PORT, CONTROL_PORT, SHUFFLE_PORT = 9000, 7401, 7402
DISCARD_ROUTE_TABLE = 7402
INGRESS_DEVICE = "lineal-ingress"


class Process:
    """A command in its own process group, so that a signal reaches its children."""

    def __init__(self, command):
        self.command = command
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(self.command, start_new_session=True)

    def send_signal(self, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        self.process.wait()


@contextlib.contextmanager
def apply_commands(*pairs):
    """Runs the first command of each pair on entry, and the second, if there is one, on exit."""
    with contextlib.ExitStack() as stack:
        for command, undo_command in pairs:
            subprocess.run(command.split(), check=True)
            if undo_command:
                stack.callback(subprocess.run, undo_command.split(), check=True)
        yield


def limit_link(interface, megabits_per_second):
    """Limits each direction, with a queue of 0.5 s. Only egress can be shaped, so ingress is redirected."""
    bucket = f"root tbf rate {megabits_per_second}mbit burst 128kb latency 500ms"
    return apply_commands(
        (f"ip link add {INGRESS_DEVICE} up mtu 65000 type ifb", f"ip link delete {INGRESS_DEVICE}"),
        (f"tc qdisc add dev {INGRESS_DEVICE} {bucket}", None),
        (f"tc qdisc add dev {interface} {bucket}", f"tc qdisc delete dev {interface} root"),
        (f"tc qdisc add dev {interface} ingress", f"tc qdisc delete dev {interface} ingress"),
        (f"tc filter add dev {interface} ingress u32 match u32 0 0 action mirred egress redirect dev {INGRESS_DEVICE}", None))


def discard_packets(*selectors):
    """Discards the outgoing TCP packets that match a selector of `ip rule`.

    A blackhole route would fail connect() at once. The loopback device drops them without an error.
    """
    route = f"default dev lo table {DISCARD_ROUTE_TABLE}"
    rules = [f"ipproto tcp {selector} table {DISCARD_ROUTE_TABLE}" for selector in selectors]
    return apply_commands((f"ip route add {route}", f"ip route delete {route}"),
                          *[(f"ip rule add {rule}", f"ip rule delete {rule}") for rule in rules])


def cut_inbound_connections():
    return discard_packets(f"sport {SHUFFLE_PORT}")


def cut_outbound_connections():
    return discard_packets(f"dport {SHUFFLE_PORT}")


@contextlib.contextmanager
def silence_worker(worker):
    """Kills the worker without a connection reset, and restarts it with an empty directory on exit."""
    with discard_packets(f"sport {SHUFFLE_PORT}", *[f"dport {port}" for port in (SHUFFLE_PORT, CONTROL_PORT, STORE_PORT)]):
        worker.kill_process()
        yield
    worker.start_process()


@contextlib.contextmanager
def limit_disk(directory, bytes_per_second):
    """Limits the directory's device in the root of cgroup v1, the only group that includes writeback."""
    device = os.stat(directory).st_dev

    def write_limits(limit):
        for direction in ("read", "write"):
            pathlib.Path(f"/sys/fs/cgroup/blkio/blkio.throttle.{direction}_bps_device").write_text(
                f"{os.major(device)}:{os.minor(device)} {limit}")

    write_limits(bytes_per_second)
    try:
        yield
    finally:
        write_limits(0)


@contextlib.contextmanager
def stop_process(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)
