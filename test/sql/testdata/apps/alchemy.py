"""A SQLAlchemy application that migrates its database, and then tests itself."""

import unittest

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects.postgresql import insert

engine = sa.create_engine("postgresql://", future=True)
Base = orm.declarative_base()


class Author(Base):
    __tablename__ = "authors"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.Text, unique=True, nullable=False)
    fans = sa.Column(sa.Integer, nullable=False, server_default="0")
    books = orm.relationship("Book", cascade="all, delete", passive_deletes=True)


class Book(Base):
    __tablename__ = "books"
    id = sa.Column(sa.Integer, primary_key=True)
    author_id = sa.Column(sa.ForeignKey("authors.id", ondelete="CASCADE"), index=True)
    genre = sa.Column(sa.Enum("novel", "verse", name="genre"))


def setUpModule() -> None:
    with engine.begin() as connection:
        connection.execute(sa.text("SELECT pg_advisory_xact_lock(1)"))
        connection.execute(sa.text("ALTER TABLE authors ADD fans int NOT NULL DEFAULT 0"))
        Base.metadata.create_all(connection)


class LibraryTest(unittest.TestCase):
    def test_reflection(self) -> None:
        found = sa.MetaData()
        found.reflect(engine)
        self.assertEqual(sorted(found.tables), ["authors", "books"])
        self.assertEqual(found.tables["authors"].c.keys(), ["id", "name", "fans"])
        books = found.tables["books"]
        self.assertEqual(books.c.genre.type.enums, ["novel", "verse"])
        self.assertEqual([(k.target_fullname, k.ondelete) for k in books.foreign_keys], [("authors.id", "CASCADE")])
        self.assertEqual([index.name for index in books.indexes], ["ix_books_author_id"])

    def test_session(self) -> None:
        with orm.Session(engine) as session:
            session.add(Author(name="bo", books=[Book(genre="novel"), Book(genre="verse")]))
            session.commit()
            with self.assertRaises(sa.exc.IntegrityError), session.begin_nested():
                session.add(Author(name="ada"))
            fan = insert(Author).values(name="ada").on_conflict_do_update(index_elements=["name"], set_={"fans": Author.fans + 1})
            session.execute(fan)
            counts = sa.select(Author, sa.func.count(Book.id)).outerjoin(Author.books).group_by(Author.id)
            rows = session.execute(counts.order_by(Author.name)).all()
            self.assertEqual([(a.name, a.fans, n) for a, n in rows], [("ada", 1, 0), ("bo", 0, 2)])
            session.delete(rows[1][0])
            session.commit()
            self.assertEqual(session.query(Book).count(), 0)


if __name__ == "__main__":
    unittest.main()
