"""Run a worker, and on each SIGUSR1 replace it as a silent loss would.

The lost worker's sockets stay open and never answer, like those of a stopped process. Unlike a stopped process it
releases its memory, which the replacement needs. The replacement has an empty --directory and the next port.
"""
import argparse
import contextlib
import ctypes
import os
import resource
import shutil
import signal
import subprocess
from pathlib import Path

SYS_PIDFD_GETFD = 438


def list_process_group(group_id: int) -> list[int]:
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(path.name)) == group_id:
                process_ids.append(int(path.name))
    return process_ids


def retain_sockets(process_id: int) -> None:
    """Duplicate the sockets of a stopped process into this one, so that its exit closes none."""
    libc = ctypes.CDLL(None, use_errno=True)
    process_descriptor = os.pidfd_open(process_id)
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith("socket:") and libc.syscall(SYS_PIDFD_GETFD, process_descriptor, int(path.name), 0) < 0:
                raise OSError(ctypes.get_errno(), f"pidfd_getfd failed for {path}")
    os.close(process_descriptor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", required=True, help="the worker's data directory, which is deleted with each worker")
    parser.add_argument("--port", type=int, default=7402, help="replaces {port} in the first worker's command")
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signals = {signal.SIGUSR1, signal.SIGTERM, signal.SIGINT}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    is_lost = True
    while is_lost:
        worker = subprocess.Popen([word.replace("{port}", str(args.port)) for word in args.command], start_new_session=True,
                                  preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, signals))
        is_lost = signal.sigwait(signals) == signal.SIGUSR1
        try:
            if is_lost:
                os.killpg(worker.pid, signal.SIGSTOP)
                for process_id in list_process_group(worker.pid):
                    retain_sockets(process_id)
        finally:
            os.killpg(worker.pid, signal.SIGKILL)
            worker.wait()
            shutil.rmtree(args.directory, ignore_errors=True)
        args.port += 1


if __name__ == "__main__":
    main()
