package files

import (
	"strings"
	"testing"
)

// Sendfile stops at the size that the kernel has, and asks nothing.
func TestAResetWaitsForAnOpenFilesNewSize(t *testing.T) {
	t.Parallel()
	storeIn(t, forkWithFile(t, strings.Repeat(".", 9000)), `
run("$TINE snapshot $BRANCH-start --from $BRANCH")
os.ftruncate(fd, 1)
os.fsync(fd)
os.symlink("300ms", FAULTS + "/mount.size")
run("$TINE reset $BRANCH --to $BRANCH-start")
sent = os.sendfile(os.pipe()[1], fd, 0, 20000)
assert sent == 9000, sent`)
}

// A file that is open has been removed, by its program or by a reset, and a reset brings it back. Its descriptor cannot reach that, and must say so.
func TestAnOpenFileThatAResetRestoresTakesNoWrites(t *testing.T) {
	t.Parallel()
	for kind, local := range map[string]bool{"default": false, "local": true} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b := fork(t, "main")
			sh(t, newVictim(t).mount(b, local), `python3 -c "$SCRIPT"`, append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, `SCRIPT=
import errno, os, subprocess
def run(command): subprocess.run(command, shell=True, check=True)
run("$TINE snapshot $BRANCH-empty --from $BRANCH")
run("mkdir -p d/e; echo checkpoint >d/e/f; $TINE snapshot $BRANCH-start --from $BRANCH")
scratch = os.open("scratch", os.O_RDWR | os.O_CREAT)
os.remove("scratch")
for removal in "rm d/e/f", "rm -r d", "mv d old; rm -r old", "echo new >g; mv g d/e/f", "$TINE reset $BRANCH --to $BRANCH-empty":
    fd = os.open("d/e/f", os.O_RDWR)
    os.pwrite(fd, b"stepped over", 0)
    os.fsync(fd)
    run(removal + "; $TINE reset $BRANCH --to $BRANCH-start")
    try: assert os.pread(fd, 20, 0) == b"checkpoint\n", removal
    except OSError as e: assert e.errno == errno.ESTALE, removal
    try:
        os.pwrite(fd, b"later", 0)
        os.fsync(fd)
        assert False, removal
    except OSError as e: assert e.errno == errno.ESTALE, removal
    assert open("d/e/f").read() == "checkpoint\n", removal
    os.pwrite(scratch, b"no snapshot has this one", 0)
    os.fsync(scratch)`)...)
		})
	}
}

// The snapshot has the file under a name that it had lost before it was opened.
func TestAnOpenFileThatAResetRestoresUnderAnOlderNameTakesNoWrites(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		b := fork(t, "main")
		sh(t, newVictim(t).mount(b, local), `python3 -c "$SCRIPT"`, append(shared.AdminEnv(), "TINE="+shared.Bin, "BRANCH="+b.Name, `SCRIPT=
import errno, os, subprocess
def run(command): subprocess.run(command, shell=True, check=True)
run("mkdir d; echo checkpoint >d/f; $TINE snapshot $BRANCH-start --from $BRANCH")
for renaming, name in ("mv d/f g", "g"), ("mv d e", "e/f"), ("ln d/f g; rm d/f", "g"):
    for change in lambda: os.pwrite(fd, b"later", 0), lambda: os.ftruncate(fd, 1):
        run(renaming + "; echo since >made")
        fd, made = os.open(name, os.O_RDWR), os.open("made", os.O_RDWR)
        run("rm made " + name + "; $TINE reset $BRANCH --to $BRANCH-start")
        try:
            change()
            os.fsync(fd)
            assert False, renaming
        except OSError as e: assert e.errno == errno.ESTALE, (renaming, e)
        assert open("d/f").read() == "checkpoint\n", renaming
        os.pwrite(made, b"no snapshot has this one", 0)
        os.fsync(made)`)...)
	})
}

// The kernel copies a write to its pages before it asks, and may keep them whatever the answer.
func TestAWriteThatAResetHasBarredIsNotRead(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		b := forkWithFile(t, strings.Repeat(".", 8192))
		dir := newVictim(t).mount(b, local)
		sh(t, dir, `python3 -c "$SCRIPT"`, "TINE_URL="+shared.Plan.URL(), "TINE_TOKEN="+shared.Plan.Token, "TINE="+shared.Bin, "BRANCH="+b.Name, `SCRIPT=
import contextlib, fcntl, os, subprocess
def run(command): subprocess.run(command, shell=True, check=True, cwd="/")
run("$TINE snapshot $BRANCH-start --from $BRANCH")
for offset, length in (0, 4096), (100, 24), (56, 4096):
    fd = os.open("f", os.O_RDWR)
    os.path.exists("f-journal")
    fcntl.lockf(fd, fcntl.LOCK_EX, 512, 1 << 30)  # both as SQLite does
    os.pwrite(fd, b"s", 0)
    os.fsync(fd)
    run("$TINE reset $BRANCH --to $BRANCH-start")
    reader = os.open("f", os.O_RDWR)
    os.pread(reader, 8192, 0)
    with contextlib.suppress(OSError):
        os.pwrite(fd, b"r" * length, offset)
        assert False, "the write was taken"
    assert os.pread(reader, 8192, 0) == b"." * 8192, (offset, length)
    with contextlib.suppress(OSError):
        assert b"r" not in os.pread(fd, 8192, 0), (offset, length)
    with contextlib.suppress(OSError):
        os.close(fd)`)
	})
}
