"""The child process of a worker, which runs pickled PySpark functions.

A command on stdin is a kind, a call id, a length and a payload. A reply on stdout has no call id.
Both sides alternate, except that PROGRESS may precede any reply.

    DEFINE (JSON)         -> END
    INPUT (Arrow stream)  -> RESULT (Arrow record batch), for a call in an expression
    START                 -> for a function of whole rows, any number of these, and then END:
                             NEED_INPUT, answered by INPUT, END or ABORT
                             RESULT, answered by CONTINUE or ABORT
    END                   -> END, after which the call id is free

EXCEPTION or SETUP_ERROR can replace any reply, and ends the process.
"""

import contextlib
import fcntl
import json
import os
import select
import shutil
import signal
import struct
import sys
import threading
import time
import traceback

import lineal_evaluation as evaluation

DEFINE, INPUT, START, CONTINUE, ABORT, END = b"D", b"I", b"S", b"C", b"A", b"F"
HELLO, RESULT, NEED_INPUT, PROGRESS, EXCEPTION, SETUP_ERROR = b"H", b"R", b"N", b"P", b"E", b"U"
COMMAND_HEADER = struct.Struct(">cii")
PIPE_BYTES = 1 << 20
MAX_TRACEBACK_LENGTH = 8000


class SetupError(Exception):
    """The interpreter or its packages do not suit the function."""


class Aborted(BaseException):
    """The worker needs no further rows."""


class Channel:
    """Takes over the standard streams, so that a function's output goes to the worker's log."""

    def __init__(self):
        self.input = os.fdopen(os.dup(0), "rb")
        self.output = os.fdopen(os.dup(1), "wb")
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        sys.stdout.reconfigure(line_buffering=True, errors="backslashreplace")
        self.reply_time = time.monotonic()
        for stream in self.input, self.output:
            with contextlib.suppress(OSError, AttributeError):
                fcntl.fcntl(stream, fcntl.F_SETPIPE_SZ, PIPE_BYTES)

    def read_command(self):
        header = self.input.read(COMMAND_HEADER.size)
        if not header:
            os._exit(0)
        kind, call_id, length = COMMAND_HEADER.unpack(header)
        return kind, call_id, self.input.read(length)

    def send_reply(self, kind, payload=b""):
        self.output.write(struct.pack(">ci", kind, len(payload)))
        self.output.write(payload)
        self.output.flush()
        self.reply_time = time.monotonic()

    def report_progress(self):
        if time.monotonic() - self.reply_time > 1:
            self.send_reply(PROGRESS)


def read_batch(payload):
    import pyarrow

    return pyarrow.ipc.open_stream(payload).read_next_batch()


def encode_batch(batch):
    # The worker trusts the offsets, the UTF-8 and the decimals' precision.
    batch.validate(full=True)
    return batch.serialize()


def stream_rows(channel, call):
    """Runs a function of whole rows for one task. It may read its input on another thread."""
    lock = threading.Lock()
    is_open = True

    def exchange_messages(kind, payload=b""):
        nonlocal is_open
        with lock:
            if is_open:
                channel.send_reply(kind, payload)
                answer, _, content = channel.read_command()
                is_open = answer != ABORT
            if not is_open:
                raise Aborted()
            return content

    def read_batches():
        while payload := exchange_messages(NEED_INPUT):
            yield read_batch(payload)

    with contextlib.suppress(Aborted), contextlib.closing(call.map_batches(read_batches())) as results:
        for batch in results:
            exchange_messages(RESULT, encode_batch(batch))
    with lock:
        is_open = False


def install_modules(definition, directory):
    """Copies the session's modules, because a later import may follow the end of their job."""
    if definition["module_paths"] and directory not in sys.path:
        os.mkdir(directory, 0o700)
        sys.path.insert(0, directory)
        for uri, path in zip(definition["function"]["module_uris"], definition["module_paths"]):
            copy = shutil.copyfile(path, os.path.join(directory, uri.rsplit("/", 1)[1]))
            if not copy.endswith(".py"):
                sys.path.insert(1, copy)


def define_call(definition, channel):
    version = "%d.%d" % sys.version_info[:2]
    client_version = definition["function"]["python_version"]
    if version != client_version:
        raise SetupError(
            f"the client has Python {client_version}, and the worker's {sys.executable} is Python {version}."
            " Set PYSPARK_PYTHON in the environment of the workers to the client's minor version"
        )
    try:
        return evaluation.create_call(definition, channel.report_progress)
    except ImportError as error:
        raise SetupError(
            f"{error} in the worker's {sys.executable}. Install the package there, upload it with addArtifacts, or set PYSPARK_PYTHON"
            " in the environment of the workers. It needs pyspark, pyarrow, pandas and the function's imports"
        ) from error


def serve_commands(channel, module_directory):
    calls = {}
    while True:
        kind, call_id, payload = channel.read_command()
        if kind == INPUT:
            channel.send_reply(RESULT, encode_batch(calls[call_id].evaluate_batch(read_batch(payload))))
            continue
        if kind == DEFINE:
            definition = json.loads(payload)
            install_modules(definition, module_directory)
            calls[call_id] = define_call(definition, channel)
        elif kind == START:
            stream_rows(channel, calls[call_id])
        else:
            calls.pop(call_id).finish_call()
        channel.send_reply(END)


def format_exception(error):
    """Omits the frames that precede the user's code."""
    frames = error.__traceback__
    while frames and frames.tb_frame.f_code.co_filename.startswith("lineal_"):
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames))
    half = MAX_TRACEBACK_LENGTH // 2
    return text if len(text) <= MAX_TRACEBACK_LENGTH else text[:half] + "\n...\n" + text[-half:]


def supervise_runner(runner_pid, module_directory):
    """Kills the runner's process group at SIGTERM, at the worker's death, and at the runner's exit.

    A thread of the runner could not, because a function can hold the interpreter lock forever.
    """

    def kill_group(*_):
        for kill in os.kill, os.killpg:
            with contextlib.suppress(OSError):
                kill(runner_pid, signal.SIGKILL)

    def wait_for_worker_exit():
        poller = select.poll()
        poller.register(0, select.POLLHUP)
        poller.poll()
        kill_group()

    signal.signal(signal.SIGTERM, kill_group)
    threading.Thread(target=wait_for_worker_exit, daemon=True).start()
    status = os.waitstatus_to_exitcode(os.waitpid(runner_pid, 0)[1])
    with contextlib.suppress(OSError):
        os.killpg(runner_pid, signal.SIGKILL)
    shutil.rmtree(module_directory, ignore_errors=True)
    os._exit(status if status >= 0 else 128 - status)


def run_process():
    del sys.argv[1:]
    # A signal for the worker's process group must not end the supervisor before the runner.
    with contextlib.suppress(OSError):
        os.setsid()
    module_directory = os.path.join(os.environ.get("TMPDIR", "/tmp"), "lineal-python-" + os.urandom(8).hex())
    if runner_pid := os.fork():
        supervise_runner(runner_pid, module_directory)
    os.setpgid(0, 0)
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")
    channel = Channel()
    channel.send_reply(HELLO, struct.pack(">q", os.getpid()))
    try:
        serve_commands(channel, module_directory)
    except SetupError as error:
        channel.send_reply(SETUP_ERROR, str(error).encode(errors="replace"))
    except BaseException as error:
        channel.send_reply(EXCEPTION, format_exception(error).encode(errors="replace"))
    finally:
        os._exit(1)
