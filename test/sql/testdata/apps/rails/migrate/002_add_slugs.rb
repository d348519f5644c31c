class AddSlugs < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def change
    add_column :books, :slug, :string
    add_index :books, :slug, unique: true, algorithm: :concurrently
    rename_column :books, :details, :facts
    add_reference :authors, :best_book, foreign_key: { to_table: :books, on_delete: :nullify }
  end
end
