// A clang-tidy plugin. clang-tidy 19 runs every check on the declarations of system headers and generated headers, and
// then discards those findings. This takes most of its time. See journal/test-run.md.

#include <vector>

#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>

namespace {

using clang::ast_matchers::MatchFinder;

// Reports nothing. The translation unit is matched before its declarations, so its scope applies to all other checks.
class ProjectScopeCheck : public clang::tidy::ClangTidyCheck {
 public:
  using ClangTidyCheck::ClangTidyCheck;

  void registerMatchers(MatchFinder* finder) override {
    finder->addMatcher(clang::ast_matchers::translationUnitDecl(), this);
  }

  void check(const MatchFinder::MatchResult& result) override {
    const clang::SourceManager& sources = *result.SourceManager;
    std::vector<clang::Decl*> declarations;
    for (clang::Decl* declaration : result.Context->getTranslationUnitDecl()->decls()) {
      const clang::SourceLocation location = sources.getExpansionLoc(declaration->getLocation());
      if (location.isValid() && !sources.isInSystemHeader(location) &&
          !sources.getFilename(location).ends_with(".pb.h")) {
        declarations.push_back(declaration);
      }
    }
    result.Context->setTraversalScope(declarations);
  }
};

class FirnModule : public clang::tidy::ClangTidyModule {
 public:
  void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
    factories.registerCheck<ProjectScopeCheck>("firn-project-scope");
  }
};

const clang::tidy::ClangTidyModuleRegistry::Add<FirnModule> registration("firn", "Checks of Firn");

}  // namespace
