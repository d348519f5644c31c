-- Main's statements are rehearsed now.
DROP FUNCTION IF EXISTS tine.threatened, tine.running_statements, tine.create_live, tine.check_type_change, tine.prepare_for;
