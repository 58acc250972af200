"""A TCP proxy that adds a fixed delay to each direction."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Iterator, Mapping
from functools import partial

Address = tuple[str, int]
CHUNK_BYTES = 1 << 16


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    """Closes `writer` after the last byte of `reader`."""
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
            if not chunk:
                break
            writer.write(chunk)
            await writer.drain()
    task.cancel()


async def serve_connection(
    target: Address, delay_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
        # The TCP handshake takes one round trip.
        await asyncio.sleep(2 * delay_s)
        target_reader, target_writer = await asyncio.open_connection(*target)
        await asyncio.gather(
            forward_bytes(reader, target_writer, delay_s),
            forward_bytes(target_reader, writer, delay_s),
        )


@contextlib.contextmanager
def run_delay_proxies(targets: Mapping[Address, Address], delay_s: float) -> Iterator[None]:
    """Listens on each key of `targets`, and forwards its connections to the value."""
    with asyncio.Runner() as runner:
        servers = [
            runner.run(asyncio.start_server(partial(serve_connection, target, delay_s), *address))
            for address, target in targets.items()
        ]
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            for server in servers:
                server.close()
