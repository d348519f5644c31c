import java.io.StringReader;
import java.sql.*;
import java.util.*;
import org.postgresql.PGConnection;

/** A JDBC application that migrates its database, loads fixtures, and then tests itself. */
public class Library {
    public static void main(String[] args) throws Exception {
        Map<String, String> env = System.getenv();
        String url = "jdbc:postgresql://%s:%s/%s?sslmode=disable".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        try (Connection db = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD")); Statement sql = db.createStatement()) {
            db.setAutoCommit(false);
            sql.execute("SELECT pg_advisory_xact_lock(1)");
            sql.execute("CREATE TYPE genre AS ENUM ('novel', 'verse'); ALTER TABLE authors ADD fans int NOT NULL DEFAULT 0");
            sql.execute("CREATE TABLE books (id bigserial PRIMARY KEY, author int REFERENCES authors, title varchar(80) UNIQUE, genre genre, tags text[])");
            db.commit();
            db.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY books (author, title) FROM STDIN", new StringReader("1\tNotes on the engine\n"));
            db.commit();
            metadata(db.getMetaData());
            writes(db);
            queries(db, sql);
            db.commit();
        }
    }

    static void metadata(DatabaseMetaData meta) throws SQLException {
        expect(meta.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME", "authors", "books");
        expect(meta.getColumns(null, "public", "books", "%"), "TYPE_NAME", "bigserial", "int4", "varchar", "genre", "_text");
        expect(meta.getPrimaryKeys(null, "public", "books"), "PK_NAME", "books_pkey");
        expect(meta.getImportedKeys(null, "public", "books"), "PKTABLE_NAME", "authors");
        expect(meta.getIndexInfo(null, "public", "books", true, false), "INDEX_NAME", "books_pkey", "books_title_key");
        expect(meta.getFunctions(null, "public", "longer"), "FUNCTION_NAME", "longer");
    }

    static void writes(Connection db) throws SQLException {
        try (PreparedStatement insert = db.prepareStatement("INSERT INTO books (author, title, genre, tags) VALUES (?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS)) {
            for (int i = 0; i < 7; i++) { // past the driver's threshold for preparing on the server
                insert.setInt(1, 1);
                insert.setString(2, "Verse " + i);
                insert.setObject(3, "verse", Types.OTHER);
                insert.setArray(4, db.createArrayOf("text", new String[] {"a"}));
                insert.addBatch();
            }
            same(Arrays.stream(insert.executeBatch()).sum(), 7);
            expect(insert.getGeneratedKeys(), "id", "2", "3", "4", "5", "6", "7", "8");
            Savepoint before = db.setSavepoint();
            try {
                insert.executeUpdate();
                throw new AssertionError("a duplicate was accepted");
            } catch (SQLException duplicate) {
                same(duplicate.getSQLState(), "23505");
                db.rollback(before);
            }
        }
    }

    static void queries(Connection db, Statement sql) throws SQLException {
        expect(sql.executeQuery("SELECT longest(title) FROM books WHERE title % 'notes on engines'"), "longest", "Notes on the engine");
        sql.setFetchSize(2);
        expect(sql.executeQuery("SELECT id FROM books WHERE id < 6 ORDER BY id"), "id", "1", "2", "3", "4", "5");
        ResultSetMetaData columns = sql.executeQuery("SELECT id, genre FROM books").getMetaData();
        same(List.of(columns.getTableName(1), columns.isAutoIncrement(1), columns.isNullable(1), columns.getColumnTypeName(2)),
            List.of("books", true, ResultSetMetaData.columnNoNulls, "genre"));
        ResultSet author = db.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE).executeQuery("SELECT * FROM authors");
        author.next();
        author.updateInt("fans", 3);
        author.updateRow();
        expect(sql.executeQuery("SELECT fans FROM authors"), "fans", "3");
    }

    static void expect(ResultSet rows, String column, String... want) throws SQLException {
        List<String> got = new ArrayList<>();
        while (rows.next()) got.add(rows.getString(column));
        same(got, List.of(want));
    }

    static void same(Object got, Object want) {
        if (!got.equals(want)) throw new AssertionError("got " + got + ", want " + want);
    }
}
