#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "archive/spool/volume_backend.h"
#include "io/disk.h"
#include "sim/runtime/random.h"

namespace firn::sim {

// False for the identity object of the volumes' medium, which has the same suffix.
inline bool IsVolumeObject(std::string_view name) { return name.ends_with(".volume") && !name.starts_with("owner-"); }

struct BackendConditions {
  // A call takes between half of its latency and all of it.
  Duration latency = 5ms;
  Duration recall_latency = 20ms;          // Of a volume's Get.
  std::set<std::string> held_names;        // Their Get waits for as long as they are listed.
  std::set<std::string> unreadable_names;  // Their Get fails, as on a damaged cartridge.
  std::set<std::string> unknown_names;     // Their GetSize fails.
  int empty_listing_count = 0;             // This many further listings omit all volumes and indexes.

  bool is_down = false;
  bool is_full = false;                   // Each Put fails.
  bool looks_empty = false;               // As a bare mount point: no object exists, and a Put succeeds and is lost.
  bool hides_volumes = false;             // The same, only for the names that end in ".volume".
  double error_probability = 0;           // Half of these calls take effect.
  double short_transfer_probability = 0;  // A Put or Get succeeds with only a part of the bytes.
  double corrupt_transfer_probability = 0;
  double false_absence_probability = 0;  // A listing omits a name, or a Get answers NOT_FOUND.
  bool returns_zeros = false;            // Each Get succeeds with the right size.
};

// The content of one node's back end, which survives the node's crashes and the loss of its disk.
class SimObjectStore {
 public:
  explicit SimObjectStore(Random& random) : random_(random) {}

  std::unique_ptr<VolumeBackend> Connect(Disk& disk);

  BackendConditions& GetConditions() { return conditions_; }
  std::map<std::string, std::string>& GetObjects() { return objects_; }
  uint64_t GetVolumeDownloadCount() const { return volume_download_count_; }
  // The next start of the node finds new settings.
  void ChangeFingerprint() { ++fingerprint_; }
  // `observer` sees the name of each Get that is about to return bytes, and may change the conditions for it.
  void SetDownloadObserver(Function<void(const std::string& name)> observer) {
    download_observer_ = std::move(observer);
  }
  // `observer` sees each name just before its object is removed.
  void SetRemovalObserver(Function<void(const std::string& name)> observer) { removal_observer_ = std::move(observer); }

 private:
  class Backend;

  Random& random_;
  BackendConditions conditions_;
  std::map<std::string, std::string> objects_;
  uint64_t fingerprint_ = 1;
  uint64_t volume_download_count_ = 0;
  Function<void(const std::string&)> download_observer_;
  Function<void(const std::string&)> removal_observer_;
};

}  // namespace firn::sim
