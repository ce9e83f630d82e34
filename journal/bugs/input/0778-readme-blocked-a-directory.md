# `README.markdown` and `README.en.txt` blocked a directory

**Found by.** an independent test of the client fixes

**Symptom.** They were refused as files of an unknown type.

**Cause.** [0761](0761-data-file-named-like-a-document.md) allowed only one extension, from a short list.

**Fix.** `README` and `LICENSE` take any extension, the other documents a language tag, and `.markdown`, `.adoc` and `.rtf` are
documents. A data extension still takes precedence.

**Test.** `InputListingTest.DocumentWithALanguageOrMarkupExtensionIsSkipped`.

**Cost.** None.
