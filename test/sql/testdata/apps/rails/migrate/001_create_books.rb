class CreateBooks < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pg_trgm"
    add_column :authors, :fans, :integer, null: false, default: 0
    create_table :books do |t|
      t.references :author, type: :integer, null: false, foreign_key: true
      t.string :title, null: false, limit: 80, comment: "as printed"
      t.jsonb :details, default: {}
      t.text :tags, array: true, default: []
      t.integer :lock_version, default: 0
      t.timestamps
    end
    add_index :books, :title, using: :gin, opclass: :gin_trgm_ops
    add_check_constraint :books, "title <> ''", name: "titled"
  end
end
