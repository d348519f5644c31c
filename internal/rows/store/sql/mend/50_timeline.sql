SELECT tine.accept_recovery() FROM tine.timeline WHERE id = '';
