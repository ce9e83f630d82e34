# Decisions: encodings

| Entry | Subject | Replaced by |
|---|---|---|
| [0020](0020-residual-coding.md) | Residual coding: trellis quantization, rANS and a reflector basis | [0210](0210-row-codec.md) |
| [0021](0021-modulo-and-difference-coding.md) | Modulo and difference coding | |
| [0210](0210-row-codec.md) | The row quantizer and its entropy coder | |
