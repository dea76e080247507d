#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/checksum.h"
#include "proto/common.pb.h"

struct evp_md_ctx_st;

namespace firn {

// Computes pb::SiteObject::digest from the pieces of a content.
class SiteDigester {
 public:
  explicit SiteDigester(pb::SiteObject::DigestKind kind);

  void Update(std::string_view data);
  // Call it once. Empty for NONE.
  std::string Finish();

 private:
  const pb::SiteObject::DigestKind kind_;
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> md5_;
  uint32_t adler32_ = 1;
  FileChecksum xxh3_;
};

}  // namespace firn
