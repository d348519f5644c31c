package files

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// storesPrelude starts its helper first, since a child's closing of a file would write its pages.
const storesPrelude = `
import contextlib, ctypes, errno, glob, mmap, os, signal, subprocess, threading, time
OTHER, FAULTS, MOUNT = os.environ["OTHER"], os.environ["FAULTS"], int(os.environ["MOUNT"])
helper = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd="/")
def run(command):
    print(f"({command}) >&2 </dev/null; echo $?", file=helper.stdin, flush=True)
    assert helper.stdout.readline() == "0\n", command
def until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.005)
def state(task): return open(f"{task}/status").read().partition("State:\t")[2][0]
def start(call, *args):
    thread = threading.Thread(target=call, args=args, daemon=True)
    thread.start()
    return thread
def send(fd, offset=0, length=0):  # to the mount, which does not commit them yet
    assert ctypes.CDLL(None).sync_file_range(fd, ctypes.c_int64(offset), ctypes.c_int64(length), 7) == 0
def other_writes(data, offset=None):
    fd = os.open(OTHER + "/f", os.O_WRONLY | (os.O_APPEND if offset is None else 0))
    os.pwrite(fd, data, offset or 0)
    os.close(fd)
@contextlib.contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        until(lambda: all(state(task) == "T" for task in glob.glob(f"/proc/{pid}/task/*")))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
@contextlib.contextmanager
def held(point, call, *args):
    open(f"{FAULTS}/{point}.held", "w").close()
    os.symlink("hold", f"{FAULTS}/{point}")
    try:
        thread = start(call, *args)
        until(lambda: not os.path.islink(f"{FAULTS}/{point}"))
        yield thread
    finally:
        os.remove(f"{FAULTS}/{point}.held")
fd = os.open("f", os.O_RDWR)
mapping = mmap.mmap(fd, 0)
def store(offset):  # lets other threads run meanwhile
    ctypes.CDLL(None).memset(ctypes.byref(ctypes.c_char.from_buffer(mapping, offset)), ord("m"), 1)
`

// storeIn runs a script that has a branch's file f mapped, in a mount with a process of its own. OTHER is a second mount.
func storeIn(t *testing.T, b client.Branch, script string, env ...string) {
	t.Helper()
	v := newVictim(t, append(env, "TINE_PLANTED_BUGS=audit-journal,stall-requests")...)
	dir := v.mount(b, false)
	env = append(env, "TINE_URL="+shared.Plan.URL(), "TINE_TOKEN="+shared.Plan.Token, "TINE="+shared.Bin, "BRANCH="+b.Name, "SCRIPT="+storesPrelude+script)
	sh(t, dir, `python3 -c "$SCRIPT"`, append(env, "OTHER="+mounted(t, b), "FAULTS="+v.faults, fmt.Sprint("MOUNT=", v.pid()))...)
}

func forkWithFile(t *testing.T, contents string) client.Branch {
	t.Helper()
	b := fork(t, "main")
	require.NoError(t, client.OpenFiles(b.Doors, b.Credentials).WriteFile(t.Context(), "f", []byte(contents), 0o644))
	return b
}

// A program stores to every other byte, and another client writes one in between before those are committed.
func TestStoresUndoNothingBetweenThem(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]string{
		"in the draft":  `send(fd); other_writes(b"b", 4097)`,
		"in the kernel": `with paused(MOUNT): other_writes(b"b", 4097)`,
		"by a merge": `
run('$TINE fork $BRANCH-child --from $BRANCH && printf b | $TINE run $BRANCH-child -- dd of=f bs=1 seek=4097 conv=notrunc')
run('$TINE merge $BRANCH-child --into $BRANCH')`,
		"killed before the twin changes": `
os.symlink("kill", FAULTS + "/mount.stored")
send(fd); other_writes(b"b", 4097)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := forkWithFile(t, strings.Repeat(".", 10000))
			storeIn(t, b, "mapping[::2] = b'm' * 5000\n"+meanwhile+"\nmapping.flush()")
			require.Equal(t, strings.Repeat("m.", 2048)+"mb"+strings.Repeat("m.", 2951), committed(t, b, "f"))
		})
	}
}

// The dirty page has a write of the mount's own past the end that its kernel knew, and zeros where another client has appended.
func TestAnHeirKnowsOfAWriteInADirtyPage(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, ".")
	storeIn(t, b, `
mapping[0] = ord("m")
os.pwrite(fd, b"a", 4)
with paused(MOUNT):
    other_writes(b"bbb", 1)
    os.kill(MOUNT, signal.SIGKILL)
os.fsync(fd)`)
	require.Equal(t, "mbbba", committed(t, b, "f"))
}

func TestAStoreOfTheOldBytesIsKept(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, "....")
	storeIn(t, b, `
mapping[0] = ord("m")
mapping.flush()
start(os.pwrite, fd, b"a", 1).join()
other_writes(b"b", 2)
assert mapping[:] == b"mab."
start(os.pwrite, fd, b"a", 3).join()
mapping[:] = b"...."
mapping.flush()`)
	require.Equal(t, "....", committed(t, b, "f"))
}

// The second page is sent only after the mount has passed to the snapshot, since the kernel waits for the first.
func TestNoStoreOutlivesAReset(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, strings.Repeat(".", 8192))
	storeIn(t, b, `
run("$TINE snapshot $BRANCH-start --from $BRANCH")
os.mkdir("later")
mapping[0] = ord("m")
with held("mount.stored", send, fd):
    mapping[4096] = ord("m")
    reset = start(run, "$TINE reset $BRANCH --to $BRANCH-start")  # which waits for the mount to drop its pages
    until(lambda: not os.path.exists("later"))
reset.join()
try:
    mapping.flush()
    assert False, "a dropped store was acknowledged"
except OSError as e:
    assert e.errno == errno.ESTALE, e
os.getxattr(".", "system.tine.sync")`)
	require.Equal(t, strings.Repeat(".", 8192), committed(t, b, "f"))
}

// The kernel chooses an append's place, learns of another client's there, and copies it over that. The page is sent before the append is.
func TestAMisplacedAppendIsNoStore(t *testing.T) {
	t.Parallel()
	b, slow := forkWithFile(t, strings.Repeat(".", 4090)), newVictim(t)
	storeIn(t, b, `
source = os.open(os.environ["SLOW"] + "/f", os.O_RDONLY)
last = mmap.mmap(source, 1, prot=mmap.PROT_READ)
os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
log = os.open("f", os.O_WRONLY | os.O_APPEND)
with paused(int(os.environ["SLOW_MOUNT"])):
    with held("mount.getxattr", os.writev, log, [b"aaaaaa", last]) as appender:
        other_writes(b"bbb")
        mapping[0] = ord("m")
    until(lambda: not appender.is_alive() or state(f"/proc/{appender.native_id}") == "D")
    send(fd)
    sync = start(os.getxattr, ".", "system.tine.sync")
    sync.join(0.3)  # so that it is likely to come first
appender.join(), sync.join()
os.fsync(log)`, "SLOW="+slow.mount(forkWithFile(t, "a"), false), fmt.Sprint("SLOW_MOUNT=", slow.pid()))
	require.Equal(t, "m"+strings.Repeat(".", 4089)+"bbbaaaaaaa", committed(t, b, "f"))
}

// A thread is told a size, and clears the last page past that only once the page has been read with a later append. The first page then keeps it from dropping that.
func TestTheKernelsClearingOfAPageIsNoStore(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, strings.Repeat(".", 4100))
	storeIn(t, b, `
mapping.madvise(mmap.MADV_RANDOM)
mapping[0] = ord("m")
asking = True
def ask():
    while asking:
        threading.current_thread().asked = time.monotonic()
        os.fstat(fd)
def asleep(thread): return time.monotonic() - getattr(thread, "asked", float("inf")) > 0.1  # which only makes the race likely
def shorten():
    with open(OTHER + "/f", "ab") as f: f.truncate(4098)
writers, askers = [], []
with held("mount.stored", send, fd):
    with held("mount.read", store, 4096) as storer:
        for size, *change in (4098, shorten), (4099, other_writes, b"b"):
            writers.append(start(*change))
            run(f"until [ $($TINE run $BRANCH -- stat -c %s f) = {size} ]; do sleep 0.01; done")
            askers.append(start(ask))
            until(lambda: asleep(askers[-1]))
    storer.join()
    until(lambda: all(map(asleep, askers)))
    send(fd, 4096)
    asking = False
for thread in writers: thread.join()
os.fsync(fd)`)
	require.Equal(t, "m"+strings.Repeat(".", 4095)+"m.b", committed(t, b, "f"))
}

func TestAMappingLargerThanItsTwinsMemoryLosesNoStore(t *testing.T) {
	t.Parallel()
	const pages = 6 << 10
	b := forkWithFile(t, strings.Repeat(".", pages*4096))
	storeIn(t, b, `
for at in 0, 2:
    mapping[at::4096] = b"m" * (len(mapping) // 4096)
mapping.flush()`, "TINE_MOUNT_MEMORY_BYTES=33554432")
	require.Equal(t, pages, strings.Count(committed(t, b, "f"), "m.m"+strings.Repeat(".", 4093)))
}

// Another file's writes have the journal written afresh, between the reading of a page and the kill.
func TestAnHeirHasTwinsFromBeforeItsJournalWasRewritten(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, "...")
	storeIn(t, b, `
assert mapping[:] == b"..."
for _ in range(16):
    with open("g", "wb") as g: g.write(b"g" * (1 << 20))
mapping[0] = ord("m")
with paused(MOUNT):
    other_writes(b"b", 1)
    os.kill(MOUNT, signal.SIGKILL)
mapping.flush()`)
	require.Equal(t, "mb.", committed(t, b, "f"))
}

// A pipe holds on to a page as a direct read does, and shows a later store only if that is still the file's.
func TestAnOpenLeavesAMappingItsPages(t *testing.T) {
	t.Parallel()
	storeIn(t, forkWithFile(t, "."), `
source, sink = os.pipe()
vector = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(mapping)), 1)
assert ctypes.CDLL(None).vmsplice(sink, vector, 1, 0) == 1
os.open("f", os.O_RDWR), os.open("f", os.O_RDONLY)
mapping[0] = ord("m")
assert os.read(source, 1) == b"m"`)
}
