"""An asyncpg application that migrates its database, loads fixtures, and then tests itself."""

import asyncio
import decimal
import unittest

import asyncpg

MIGRATION = """
    CREATE TYPE genre AS ENUM ('novel', 'verse');
    CREATE TYPE size AS (pages int, genre genre);
    CREATE DOMAIN price AS numeric(6, 2) CHECK (VALUE >= 0);
    ALTER TABLE authors ADD fans int NOT NULL DEFAULT 0;
    CREATE TABLE books (id serial PRIMARY KEY, author int REFERENCES authors, title text, genres genre[], size size, price price);
    CREATE INDEX ON books USING gin (title gin_trgm_ops)"""
BOOKS = [(1, "Notes on the engine", ["novel"], (9, "novel"), decimal.Decimal("1.50")), (1, "Verse", ["verse", "novel"], None, None)]


async def prepare() -> None:
    connection = await asyncpg.connect()
    async with connection.transaction():
        await connection.execute(MIGRATION)
    await connection.copy_records_to_table("books", records=BOOKS, columns=["author", "title", "genres", "size", "price"])
    await connection.close()


def setUpModule() -> None:
    asyncio.run(prepare())


class LibraryTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.pool = await asyncpg.create_pool(min_size=1, max_size=3)
        self.addAsyncCleanup(self.pool.close)

    async def test_types(self) -> None:
        rows = await self.pool.fetch("SELECT author, title, genres, size, price FROM books ORDER BY id")
        self.assertEqual([tuple(row) for row in rows], BOOKS)
        self.assertEqual(await self.pool.fetchval("SELECT title FROM books WHERE $1 = genres[1]", "verse"), "Verse")

    async def test_extensions(self) -> None:
        self.assertEqual(await self.pool.fetchval("SELECT title FROM books WHERE title % $1", "verses"), "Verse")
        self.assertEqual(await self.pool.fetchval("SELECT longest(title) FROM books"), "Notes on the engine")

    async def test_writes(self) -> None:
        await asyncio.gather(*(self.pool.executemany("UPDATE authors SET fans = fans + $1 WHERE id = $2", [(1, 1), (2, 1)]) for _ in range(5)))
        self.assertEqual(await self.pool.fetchval("SELECT fans FROM authors"), 15)
        with self.assertRaises(asyncpg.ForeignKeyViolationError) as caught:
            await self.pool.execute("INSERT INTO books (author) VALUES ($1)", 9)
        self.assertEqual(caught.exception.constraint_name, "books_author_fkey")

    async def test_cached_statement_follows_a_migration(self) -> None:
        async with self.pool.acquire() as connection:
            self.assertEqual(len(await connection.fetchrow("SELECT * FROM authors WHERE id = $1", 1)), 3)
            await connection.execute("ALTER TABLE authors ADD born date")
            self.assertEqual(len(await connection.fetchrow("SELECT * FROM authors WHERE id = $1", 1)), 4)

    async def test_cursor(self) -> None:
        async with self.pool.acquire() as connection, connection.transaction(isolation="repeatable_read", readonly=True):
            self.assertEqual([row["id"] async for row in connection.cursor("SELECT id FROM books ORDER BY id", prefetch=1)], [1, 2])


if __name__ == "__main__":
    unittest.main()
