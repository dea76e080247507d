#include "archive/spool/site_digest.h"

#include <array>

#include <isa-l/igzip_lib.h>
#include <openssl/evp.h>

#include "common/coding.h"

namespace firn {

SiteDigester::SiteDigester(pb::SiteObject::DigestKind kind) : kind_(kind), md5_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  // The property also selects MD5 on a system in FIPS mode. It detects damage here, and protects nothing.
  static EVP_MD* const md5 = EVP_MD_fetch(nullptr, "MD5", "-fips");
  if (kind == pb::SiteObject::MD5) FIRN_CHECK(EVP_DigestInit(md5_.get(), md5) == 1, "OpenSSL does not offer MD5");
}

void SiteDigester::Update(std::string_view data) {
  if (kind_ == pb::SiteObject::MD5) EVP_DigestUpdate(md5_.get(), data.data(), data.size());
  if (kind_ == pb::SiteObject::ADLER32)
    adler32_ = isal_adler32(adler32_, reinterpret_cast<const unsigned char*>(data.data()), data.size());
  if (kind_ == pb::SiteObject::XXH3) xxh3_.Update(data);
}

std::string SiteDigester::Finish() {
  std::string digest;
  if (kind_ == pb::SiteObject::MD5) {
    std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
    unsigned size = 0;
    EVP_DigestFinal(md5_.get(), bytes.data(), &size);
    digest.assign(bytes.begin(), bytes.begin() + size);
  }
  if (kind_ == pb::SiteObject::ADLER32) AppendBigEndian(digest, adler32_);
  if (kind_ == pb::SiteObject::XXH3) AppendBigEndian(digest, xxh3_.GetDigest());
  return digest;
}

}  // namespace firn
