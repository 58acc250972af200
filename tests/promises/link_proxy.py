"""Processes between the validators' published and real addresses, which delay or cut links.

They need no privileges: each validator listens on 127.0.0.2, and a proxy on its genesis address.
"""

import asyncio
import contextlib
import multiprocessing
import selectors
import signal
import socket
import time
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing.synchronize import Barrier

from processes import WAIT_TIMEOUT_S, Cluster
from record import JsonObject

PUBLISHED_HOST, LISTEN_HOST = "127.0.0.1", "127.0.0.2"
CHUNK_BYTES = 1 << 16
RECEIVE_BUFFER_BYTES = 1 << 20
HOLD_POLL_INTERVAL_S = 0.02
REQUESTS, RESPONSES = range(2)
CONTEXT = multiprocessing.get_context("spawn")


class Links:
    """The conditions of the links, in memory that is shared with the proxy."""

    def __init__(self, validator_count: int, delay_s: float) -> None:
        # The delay of each direction of a TCP connection.
        self.delay_s = delay_s
        # Mesh packets pass only between validators with equal sides.
        self.sides = CONTEXT.RawArray("b", validator_count)
        # The bytes of all connections to an unreachable validator are held back.
        self.is_unreachable = CONTEXT.RawArray("b", validator_count)
        # By direction: the bytes of connections from before this monotonic time are held back.
        self.held_before_s = CONTEXT.RawArray("d", 2)

    def is_held(self, validator: int, direction: int, opened_s: float) -> bool:
        return bool(self.is_unreachable[validator] or opened_s < self.held_before_s[direction])

    def restore_links(self) -> None:
        self.sides[:] = self.is_unreachable[:] = [0] * len(self.sides)
        self.held_before_s[:] = [0.0, 0.0]


async def forward_bytes(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    delay_s: float,
    is_held: Callable[[], bool],
) -> None:
    """Closes `writer` after the last byte of `reader`, which may have been closed long before."""
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def read_chunks() -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                chunks.put_nowait((time.monotonic() + delay_s, chunk))
        chunks.put_nowait((time.monotonic() + delay_s, b""))

    task = asyncio.create_task(read_chunks())
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while True:
            due_s, chunk = await chunks.get()
            await asyncio.sleep(due_s - time.monotonic())
            while is_held():
                await asyncio.sleep(HOLD_POLL_INTERVAL_S)
            if not chunk:
                break
            writer.write(chunk)
            await writer.drain()
    task.cancel()


async def serve_connection(
    links: Links,
    validator: int,
    port: int,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    is_held, opened_s = partial(links.is_held, validator), time.monotonic()
    with contextlib.closing(writer), contextlib.suppress(OSError):
        # The TCP handshake takes one round trip.
        await asyncio.sleep(2 * links.delay_s)
        target_reader, target_writer = await asyncio.open_connection(LISTEN_HOST, port)
        await asyncio.gather(
            forward_bytes(
                reader, target_writer, links.delay_s, lambda: is_held(REQUESTS, opened_s)
            ),
            forward_bytes(
                target_reader, writer, links.delay_s, lambda: is_held(RESPONSES, opened_s)
            ),
        )


async def serve_connections(links: Links, validator: int, port: int, barrier: Barrier) -> None:
    handler, has_parent_exited = partial(serve_connection, links, validator, port), asyncio.Event()
    await asyncio.start_server(handler, PUBLISHED_HOST, port)
    asyncio.get_running_loop().add_reader(get_parent_sentinel(), has_parent_exited.set)
    barrier.wait(WAIT_TIMEOUT_S)
    await has_parent_exited.wait()


def run_service_proxy(links: Links, validator: int, port: int, barrier: Barrier) -> None:
    asyncio.run(serve_connections(links, validator, port, barrier))


def run_mesh_proxy(links: Links, ports: list[int], barrier: Barrier) -> None:
    """Sends each packet from its sender's published address, as a NAT does."""
    sockets = [socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for _ in ports]
    selector = selectors.DefaultSelector()
    selector.register(get_parent_sentinel(), selectors.EVENT_READ)
    for index, mesh_socket in enumerate(sockets):
        mesh_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        mesh_socket.bind((PUBLISHED_HOST, ports[index]))
        selector.register(mesh_socket, selectors.EVENT_READ, index)
    barrier.wait(WAIT_TIMEOUT_S)
    while True:
        for key, _ in selector.select():
            if (recipient := key.data) is None:
                return
            with contextlib.suppress(BlockingIOError):
                packet, (_, port) = sockets[recipient].recvfrom(CHUNK_BYTES)
                if port in ports and links.sides[ports.index(port)] == links.sides[recipient]:
                    sockets[ports.index(port)].sendto(packet, (LISTEN_HOST, ports[recipient]))


def get_parent_sentinel() -> int:
    """Returns a descriptor that becomes readable when the parent process exits."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    return parent.sentinel


def move_listeners(cluster: Cluster, genesis: JsonObject, name: str) -> list[int]:
    """Sets `NAME_listen_address` of each validator, and returns the ports."""
    ports = [int(member[f"{name}_address"].split(":")[1]) for member in genesis["members"]]
    for index, port in enumerate(ports):
        with (cluster.get_member_directory(index) / "validator.toml").open("a") as config:
            config.write(f'{name}_listen_address = "{LISTEN_HOST}:{port}"\n')
    return ports


@contextlib.contextmanager
def insert_proxy(
    cluster: Cluster, genesis: JsonObject, delay_s: float, *, has_mesh: bool
) -> Iterator[Links]:
    """Restarts the running `cluster` behind a proxy."""
    cluster.stop_validators(cluster.indexes, signal.SIGTERM)
    links = Links(len(cluster.indexes), delay_s)
    # With one process for all links, the clients' connections would delay the mesh.
    barrier = CONTEXT.Barrier(len(cluster.indexes) + has_mesh + 1)
    processes = [
        CONTEXT.Process(target=run_service_proxy, args=(links, index, port, barrier))
        for index, port in enumerate(move_listeners(cluster, genesis, "service"))
    ]
    if has_mesh:
        ports = move_listeners(cluster, genesis, "mesh")
        processes.append(CONTEXT.Process(target=run_mesh_proxy, args=(links, ports, barrier)))
    with contextlib.ExitStack() as cleanup:
        for process in processes:
            process.start()
            cleanup.callback(process.join)
            cleanup.callback(process.kill)
        barrier.wait(WAIT_TIMEOUT_S)
        cluster.start_cluster()
        yield links
