package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// disk is where an ext4 file system is mounted. Its image lies beside it.
type disk string

// diskSize must leave a node over 2 GiB free, or it would hold no young blob.
const diskSize = "4G"

func (d disk) image() string { return string(d) + ".img" }

func (d disk) data() string { return filepath.Join(string(d), "data") }

// format mounts a new, empty disk.
func (d disk) format() error {
	if err := errors.Join(os.RemoveAll(d.image()), os.MkdirAll(string(d), 0o755)); err != nil {
		return err
	}
	if err := command("", "mkfs.ext4", "-q", "-m", "0", "-N", "65536", "-J", "size=16", d.image(), diskSize); err != nil {
		return err
	}
	return d.mount()
}

// mount leaves it to fsync alone to make anything durable.
func (d disk) mount() error {
	return command("", "mount", "-o", "loop,discard,commit=300,noauto_da_alloc", d.image(), string(d))
}

// unplug unmounts the disk, less whatever has not been synced.
func (d disk) unplug() error {
	const shutdown, withoutFlushing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(string(d))
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, withoutFlushing), root.Close()); err != nil {
		return fmt.Errorf("shutting %s down: %w", d, err)
	}
	// PostgreSQL's processes take a moment to follow their keeper.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := syscall.Unmount(string(d), 0); err != syscall.EBUSY || time.Now().After(deadline) {
			return os.NewSyscallError("umount "+string(d), err)
		}
	}
}

// keep copies an unplugged disk, for revert.
func (d disk) keep() error { return command("", "cp", "--sparse=always", d.image(), d.image()+".old") }

func (d disk) revert() error { return os.Rename(d.image()+".old", d.image()) }

// fill takes all the free space, and whatever comes free, for a while.
func (d disk) fill(lasting time.Duration) error {
	filler, err := os.Create(filepath.Join(string(d), "filler"))
	if err != nil {
		return err
	}
	var size int64
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for step := int64(1 << 30); step >= 4096; {
			if unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
				size += step
			} else {
				step /= 2
			}
		}
	}
	return errors.Join(filler.Close(), os.Remove(filler.Name()))
}

// stall holds every write for a while. Its shell thaws the disk even if this program is killed.
func (d disk) stall(lasting time.Duration) error {
	cmd := exec.Command("sh", "-c", `fsfreeze -f "$0" && sleep "$1" && fsfreeze -u "$0"`, string(d), fmt.Sprintf("%.3f", lasting.Seconds()))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd.Run()
}

// corrupt overwrites bytes all through the stored blobs.
func (d disk) corrupt(random *rand.Rand) error {
	return filepath.WalkDir(d.data(), func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, ".pack") {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return nil // it has been compacted away
		}
		defer file.Close()
		info, err := file.Stat()
		for at := random.Int64N(5000); err == nil && at < info.Size(); at += 1 + random.Int64N(5000) {
			_, err = file.WriteAt([]byte{'!'}, at)
		}
		return err
	})
}
