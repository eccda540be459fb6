import asyncio

from sparsefed.coordinator.gateway.batching import Batcher, Pacer


async def test_each_call_gets_its_own_result_from_a_bounded_batch():
    sizes = []

    async def negate_items(items):
        sizes.append(len(items))
        return [-item for item in items]

    pacer = Pacer()
    batcher = Batcher(negate_items, 4, pacer)

    assert await asyncio.gather(*map(batcher.submit, range(10))) == [-item for item in range(10)]
    assert sizes == [4, 4, 2]
    assert pacer.get_interval_seconds() == 0


async def test_a_failure_reaches_only_the_calls_of_its_batch():
    async def invert_items(items):
        return [1 / item for item in items]

    batcher = Batcher(invert_items, 2, Pacer())
    results = await asyncio.gather(*map(batcher.submit, [0, 1, 2]), return_exceptions=True)
    assert list(map(type, results)) == [ZeroDivisionError, ZeroDivisionError, float]
