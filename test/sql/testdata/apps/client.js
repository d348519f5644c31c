// A node-postgres application that migrates its database, and then tests itself.
const assert = require('node:assert');
const { Pool } = require('pg');

async function main() {
  const pool = new Pool({ max: 4 });
  const rows = async (...query) => (await pool.query(...query)).rows;
  await pool.query(`
    SELECT pg_advisory_xact_lock(1);
    ALTER TABLE authors ADD fans int NOT NULL DEFAULT 0;
    CREATE TABLE IF NOT EXISTS posts (id serial PRIMARY KEY, author int REFERENCES authors, body jsonb, at timestamptz)`);
  assert.deepStrictEqual(
    await rows(`SELECT table_name, count(*)::int AS n FROM information_schema.columns WHERE table_schema = 'public' AND table_name !~ '^pg_' GROUP BY 1 ORDER BY 1`),
    [{ table_name: 'authors', n: 3 }, { table_name: 'posts', n: 4 }]);

  const post = { id: 1, author: 1, body: { tags: ['a'] }, at: new Date(1e12) };
  assert.deepStrictEqual(
    await rows('INSERT INTO posts (author, body, at) VALUES ($1, $2, $3) RETURNING *', [post.author, post.body, post.at]), [post]);
  await assert.rejects(rows('INSERT INTO posts (author) VALUES ($1)', [9]), { code: '23503', constraint: 'posts_author_fkey', table: 'posts' });

  const fan = { name: 'fan', text: 'UPDATE authors SET fans = fans + 1 WHERE id = ANY ($1)', values: [[1]] };
  await Promise.all(Array.from({ length: 20 }, () => pool.query({ ...fan })));
  assert.deepStrictEqual(await rows('SELECT fans FROM authors'), [{ fans: 20 }]);

  const listener = await pool.connect();
  const heard = new Promise((resolve) => listener.once('notification', resolve));
  await listener.query('LISTEN posts');
  await pool.query('SELECT pg_notify($1, $2)', ['posts', process.env.PGUSER]);
  assert.strictEqual((await heard).payload, process.env.PGUSER);
  listener.release();
  await pool.end();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
