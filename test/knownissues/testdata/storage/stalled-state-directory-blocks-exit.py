#!/usr/bin/python3
"""The file system of the state directory stalls, and the node then does not exit after SIGTERM.

The stall is a FUSE mount in a private mount namespace, whose server is this process. Unlike a frozen file system,
it cannot outlive the script: the kernel aborts its requests when /dev/fuse is closed, also after SIGKILL.
"""
# Depends on timing.
import contextlib
import ctypes
import os
import select
import struct
import subprocess
import sys
from collections.abc import Iterator

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, Cluster, run_reproduction, wait_until

CLONE_NEWNS = 0x20000
MNT_DETACH = 2
REQUEST_TIMEOUT = 20
EXIT_TIMEOUT = 20
LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result: int, system_call: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{system_call} failed")


def read_request(device: int) -> int:
    """Returns the ID of the next FUSE request. Its caller then waits uninterruptibly for the reply."""
    if not select.select([device], [], [], REQUEST_TIMEOUT)[0]:
        raise RuntimeError(f"no FUSE request in {REQUEST_TIMEOUT} s")
    return struct.unpack_from("=IIQ", os.read(device, 1 << 20))[2]


@contextlib.contextmanager
def stall_directory(directory: str) -> Iterator[None]:
    """Mounts a file system on directory that answers only FUSE_INIT, and waits until a request is stalled."""
    device = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK | os.O_CLOEXEC)
    try:
        options = f"fd={device},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
        check_result(LIBC.mount(b"stalled", directory.encode(), b"fuse", ctypes.c_ulong(0), options.encode()), "mount")
        # fuse_init_out of protocol 7.22, with no flags and a max_write of 4096.
        reply = struct.pack("=IIIIHHI", 7, 22, 0, 0, 0, 0, 4096)
        os.write(device, struct.pack("=IiQ", 16 + len(reply), 0, read_request(device)) + reply)
        read_request(device)
        yield
    finally:
        os.close(device)
        LIBC.umount2(directory.encode(), MNT_DETACH)


def has_main_thread_exited(pid: int) -> bool:
    with open(f"/proc/{pid}/status") as status:
        return "State:\tZ" in status.read()


def stop_node_during_stall(cluster: Cluster) -> tuple[bool, str]:
    check_result(LIBC.unshare(CLONE_NEWNS), "unshare(CLONE_NEWNS)")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    node, _, _ = [cluster.add_node() for _ in range(3)]
    for member in cluster.nodes:
        member.environment["XDG_STATE_HOME"] = member.data_directory + "-state"
    state_directory = node.environment["XDG_STATE_HOME"]
    os.makedirs(state_directory)
    cluster.start_nodes()
    node.run_sql("CREATE TABLE orders (id int PRIMARY KEY)")
    with contextlib.nullcontext() if IS_CONTROL else stall_directory(state_directory):
        node.run_sql("INSERT INTO orders VALUES (1)")
        node.process.terminate()
        if wait_until(lambda: not node.is_running(), EXIT_TIMEOUT):
            return False, f"the node exited with status {node.process.returncode}"
        print(f"the main thread has exited: {has_main_thread_exited(node.process.pid)}")
    if not wait_until(lambda: not node.is_running(), 5):
        raise RuntimeError("the node still runs 5 s after the end of the stall")
    return True, f"the process remained for {EXIT_TIMEOUT} s after SIGTERM, and exited when the stall ended"


run_reproduction(stop_node_during_stall)
