# The Python client gave a worker process another's reply

**How it showed.** A `Client` made some calls, and then a `multiprocessing` pool forked. In 24 of 64 calls, a worker that forked one branch got another, with its credentials.

**Found by.** The tester of the clients and connectors.

**Cause.** The workers inherited the client's idle connections, and all used them. `AsyncClient` also handed calls to threads that a forked process does not have, and hung.

**Fix.** A process drops the connections that it did not make, and starts its own threads.

**Test.** `test/bugs/assorted/B-python-client-gives-a-worker-process-anothers-reply`; `test_a_forked_process_can_use_asyncio`

**Cost.** None.

**Tried afterwards.** It held for workers that each ran four threads and forked again.
