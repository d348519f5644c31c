# An ActiveRecord application that migrates its database, loads fixtures whose keys form a cycle, and then tests itself.
require "active_record"
require "active_record/fixtures"
require "minitest/autorun"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV.fetch("PGDATABASE"))
ActiveRecord::Migration.verbose = false
migrations = ActiveRecord::MigrationContext.new("#{__dir__}/migrate", ActiveRecord::SchemaMigration)
migrations.migrate
migrations.rollback
migrations.migrate

class Author < ActiveRecord::Base
  has_many :books, dependent: :destroy
  belongs_to :best_book, class_name: "Book", optional: true
end

class Book < ActiveRecord::Base
  belongs_to :author
end

class LibraryTest < ActiveSupport::TestCase
  include ActiveRecord::TestFixtures
  self.test_order = :sorted
  self.fixture_path = "#{__dir__}/fixtures"
  fixtures :authors, :books

  # Version 7 follows its fixtures with a block of this shape.
  RECHECK = <<~SQL
    DO $$ DECLARE r record; BEGIN
      FOR r IN (
        SELECT format('UPDATE pg_constraint SET convalidated = false WHERE conname = ''%1$I''; ALTER TABLE %2$I.%3$I VALIDATE CONSTRAINT %1$I;',
                      constraint_name, table_schema, table_name) AS constraint_check
        FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY')
      LOOP EXECUTE (r.constraint_check); END LOOP;
    END $$
  SQL

  def connection = ActiveRecord::Base.connection

  test "fixtures keep their foreign keys" do
    assert_equal books(:notes), authors(:ada).best_book
    connection.execute(RECHECK)
    connection.disable_referential_integrity { books(:verse).update_column(:author_id, 0) }
    assert_raises(ActiveRecord::InvalidForeignKey) { connection.transaction(requires_new: true) { connection.execute(RECHECK) } }
  end

  test "constraints hold" do
    assert_raises(ActiveRecord::RecordNotUnique) { Book.create!(author: authors(:bo), title: "Again", slug: "notes") }
    assert_raises(ActiveRecord::InvalidForeignKey) { Book.create!(author_id: 0, title: "Lost") }
    assert_operator Book.create!(author: authors(:bo), title: "New", tags: ["a"]).id, :>, books(:verse).id
  end

  test "queries" do
    assert_equal ["Verse"], Book.where("title % ?", "verses").pluck(:title)
    assert_equal "Notes on the engine", Book.pick(Arel.sql("longest(title)"))
    assert_equal({ "ada" => 1, "bo" => 1 }, Author.joins(:books).group(:name).count)
  end

  test "writes" do
    Author.upsert_all([{ name: "bo", fans: 3 }], unique_by: :name)
    authors(:bo).with_lock { authors(:bo).increment!(:fans) }
    assert_equal 4, authors(:bo).reload.fans
    stale = Book.find(books(:notes).id)
    books(:notes).update!(facts: { pages: 9 })
    assert_raises(ActiveRecord::StaleObjectError) { stale.update!(title: "Late") }
    authors(:ada).destroy!
    assert_equal [books(:verse)], Book.all.to_a
  end

  test "schema dump" do
    dump = ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string
    ['enable_extension "pg_stat_statements"', "opclass: :gin_trgm_ops", 'comment: "as printed"', 'name: "titled"', "on_delete: :nullify"].each do |text|
      assert_includes dump, text
    end
  end
end
