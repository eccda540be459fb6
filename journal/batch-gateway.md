# A gateway that handles requests in batches

Each request had a task, a timeout, an interim timer, two futures and a chain of coroutines. Now one callback polls all sockets, and one
task decides a whole batch.
