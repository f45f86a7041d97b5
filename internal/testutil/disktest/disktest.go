// Package disktest damages the files of in-memory disks.
package disktest

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/testutil"
)

// Files holds the contents of files by path.
type Files map[string]string

// ReadFiles returns the files in directory and its subdirectories.
func ReadFiles(t testing.TB, disk vfs.FS, directory string) Files {
	t.Helper()
	files := Files{}
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		name = path.Join(directory, name)
		info, err := disk.Stat(name)
		testutil.RequireNoError(t, err)
		if info.IsDir() {
			maps.Copy(files, ReadFiles(t, disk, name))
			continue
		}
		file, err := disk.Open(name)
		testutil.RequireNoError(t, err)
		data, err := io.ReadAll(file)
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
		files[name] = string(data)
	}
	return files
}

// CreateDisk returns a disk on which the files are synced.
func (f Files) CreateDisk(t testing.TB) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	for name, data := range f {
		testutil.RequireNoError(t, disk.MkdirAll(path.Dir(name), 0o700))
		file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		_, err = file.Write([]byte(data))
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// ListPaths returns the sorted paths.
func (f Files) ListPaths() []string { return slices.Sorted(maps.Keys(f)) }

// FindLast returns the last path that matches pattern.
func (f Files) FindLast(t testing.TB, pattern string) string {
	t.Helper()
	for _, name := range slices.Backward(f.ListPaths()) {
		if isMatch, _ := path.Match(pattern, name); isMatch {
			return name
		}
	}
	t.Fatalf("none of %v matches %s", f.ListPaths(), pattern)
	return ""
}

// ListDamages yields a description and a copy of f for each damage of the file name: its deletion, an appended byte,
// and at every stride-th offset a flipped bit and a truncation. The offsets end before any trailing zeros.
func (f Files) ListDamages(name string, stride int) iter.Seq2[string, Files] {
	return func(yield func(string, Files) bool) {
		yieldContent := func(description, data string) bool {
			damaged := maps.Clone(f)
			damaged[name] = data
			return yield(name+" "+description, damaged)
		}
		deleted, data := maps.Clone(f), f[name]
		delete(deleted, name)
		if !yield(name+" deleted", deleted) || !yieldContent("extended", data+"\xa5") {
			return
		}
		for offset := 0; offset < len(strings.TrimRight(data, "\x00")); offset += stride {
			flipped := []byte(data)
			flipped[offset] ^= 1 << (offset % 8)
			if !yieldContent(fmt.Sprint("flipped at ", offset), string(flipped)) ||
				!yieldContent(fmt.Sprint("truncated to ", offset), data[:offset]) {
				return
			}
		}
	}
}

// FlipText flips a bit of the first occurrence of text in each file under directory, in place, and returns their number.
func FlipText(t testing.TB, disk vfs.FS, directory, text string) (fileCount int) {
	t.Helper()
	for name, data := range ReadFiles(t, disk, directory) {
		if offset := strings.Index(data, text); offset >= 0 {
			file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(offset))
			testutil.RequireNoError(t, errors.Join(err, file.Close()))
			fileCount++
		}
	}
	return fileCount
}

// CloneBeforeEachWrite returns what a power loss before each write or sync of use would leave of disk.
func CloneBeforeEachWrite(disk *vfs.MemFS, random *rand.Rand, use func(vfs.FS)) (clones []*vfs.MemFS) {
	var mutex sync.Mutex
	use(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones = append(clones, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	return clones
}
